#include "pgwire/scram_exchange.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

namespace quorate::pgwire {
namespace {

// The example of RFC 7677, section 3.
constexpr const char* kClientFirst = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
const std::string kNonce = "rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
const std::string kProof = "dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";

ScramExchange create_exchange(std::string_view password) {
  std::string salt;
  EXPECT_TRUE(absl::Base64Unescape("W22ZaJ0SNY7soEsUEjb6gQ==", &salt));
  return {derive_scram_verifier(password, salt), "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0"};
}

TEST(ScramExchangeTest, ReproducesTheRfcExample) {
  ScramExchange exchange = create_exchange("pencil");
  EXPECT_EQ(exchange.answer_client_first(kClientFirst).value(),
            "r=" + kNonce + ",s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096");
  EXPECT_EQ(exchange.answer_client_final("c=biws,r=" + kNonce + ",p=" + kProof).value(),
            "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
}

TEST(ScramExchangeTest, RejectsTheProofOfAnotherPassword) {
  ScramExchange exchange = create_exchange("pen");
  ASSERT_TRUE(exchange.answer_client_first(kClientFirst));
  EXPECT_EQ(exchange.answer_client_final("c=biws,r=" + kNonce + ",p=" + kProof).value(),
            std::nullopt);
}

TEST(ScramExchangeTest, RejectsMalformedFirstMessages) {
  const ScramExchange exchange = create_exchange("pencil");
  for (const char* message : {"", "n,,", "n,,n=", "n,,n=,r=", "n,,r=a", "n,,m=x,n=,r=a",
                              "n,a=other,n=,r=a", "p=tls-unique,,n=,r=a", "n,,n=,r=a b"}) {
    EXPECT_FALSE(ScramExchange(exchange).answer_client_first(message)) << message;
  }
}

TEST(ScramExchangeTest, RejectsMalformedFinalMessages) {
  ScramExchange exchange = create_exchange("pencil");
  ASSERT_TRUE(exchange.answer_client_first(kClientFirst));
  const std::vector<std::string> messages = {std::string(),
                                             "c=biws,r=" + kNonce,
                                             "c=biws,r=" + kNonce + ",",
                                             "c=biws,r=" + kNonce + ",p=AAAA",
                                             "c=eSws,r=" + kNonce + ",p=" + kProof,
                                             "c=biws,r=other,p=" + kProof,
                                             "c=biws,r=" + kNonce + ",p=" + kProof + ",x=1"};
  for (const std::string& message : messages) {
    EXPECT_FALSE(exchange.answer_client_final(message)) << message;
  }
}

TEST(ScramExchangeTest, NormalizesPasswordsWithSaslPrep) {
  const auto derive_key = [](std::string_view password) {
    return derive_scram_verifier(password, "salt").stored_key;
  };
  // RFC 4013, section 3: a soft hyphen is dropped, and a Roman numeral is decomposed.
  EXPECT_EQ(derive_key("I\u00ADX"), derive_key("IX"));
  EXPECT_EQ(derive_key("\u2168"), derive_key("IX"));
  EXPECT_NE(derive_key("ix"), derive_key("IX"));
}

}  // namespace
}  // namespace quorate::pgwire
