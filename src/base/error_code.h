#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace quorate {

constexpr std::uint64_t pack_sqlstate(std::string_view sqlstate) {
  std::uint64_t packed = 0;
  for (const char character : sqlstate) {
    packed = packed << 8U | static_cast<std::uint8_t>(character);
  }
  return packed;
}

// Every error has a PostgreSQL SQLSTATE. Sorted by SQLSTATE.
enum class ErrorCode : std::uint64_t {
  kSuccessfulCompletion = pack_sqlstate("00000"),
  kWarning = pack_sqlstate("01000"),
  kConnectionFailure = pack_sqlstate("08006"),
  kOutcomeUnknown = pack_sqlstate("08007"),
  kProtocolViolation = pack_sqlstate("08P01"),
  kFeatureNotSupported = pack_sqlstate("0A000"),
  kInvalidGrantOperation = pack_sqlstate("0LP01"),
  kCardinalityViolation = pack_sqlstate("21000"),
  kStringDataRightTruncation = pack_sqlstate("22001"),
  kNumericValueOutOfRange = pack_sqlstate("22003"),
  kNullValueNotAllowed = pack_sqlstate("22004"),
  kInvalidDatetimeFormat = pack_sqlstate("22007"),
  kDatetimeFieldOverflow = pack_sqlstate("22008"),
  kInvalidTimeZoneDisplacement = pack_sqlstate("22009"),
  kSequenceLimitExceeded = pack_sqlstate("2200H"),
  kSubstringError = pack_sqlstate("22011"),
  kDivisionByZero = pack_sqlstate("22012"),
  kInvalidFrameOffset = pack_sqlstate("22013"),
  kInvalidNtileArgument = pack_sqlstate("22014"),
  kIntervalFieldOverflow = pack_sqlstate("22015"),
  kInvalidNthValueArgument = pack_sqlstate("22016"),
  kInvalidRegularExpression = pack_sqlstate("2201B"),
  kInvalidArgumentForLogarithm = pack_sqlstate("2201E"),
  kInvalidArgumentForPower = pack_sqlstate("2201F"),
  kInvalidRowCountInLimit = pack_sqlstate("2201W"),
  kInvalidRowCountInOffset = pack_sqlstate("2201X"),
  kCharacterNotInRepertoire = pack_sqlstate("22021"),
  kInvalidParameterValue = pack_sqlstate("22023"),
  kInvalidEscapeSequence = pack_sqlstate("22025"),
  kArraySubscriptError = pack_sqlstate("2202E"),
  kInvalidTextRepresentation = pack_sqlstate("22P02"),
  kInvalidBinaryRepresentation = pack_sqlstate("22P03"),
  kBadCopyFileFormat = pack_sqlstate("22P04"),
  kUntranslatableCharacter = pack_sqlstate("22P05"),
  kNotNullViolation = pack_sqlstate("23502"),
  kForeignKeyViolation = pack_sqlstate("23503"),
  kUniqueViolation = pack_sqlstate("23505"),
  kCheckViolation = pack_sqlstate("23514"),
  kActiveSqlTransaction = pack_sqlstate("25001"),
  kReadOnlySqlTransaction = pack_sqlstate("25006"),
  kNoActiveSqlTransaction = pack_sqlstate("25P01"),
  kInFailedSqlTransaction = pack_sqlstate("25P02"),
  kIdleInTransactionTimeout = pack_sqlstate("25P03"),
  kInvalidSqlStatementName = pack_sqlstate("26000"),
  kInvalidAuthorization = pack_sqlstate("28000"),
  kInvalidPassword = pack_sqlstate("28P01"),
  kDependentObjectsStillExist = pack_sqlstate("2BP01"),
  kInvalidCursorName = pack_sqlstate("34000"),
  kInvalidSavepoint = pack_sqlstate("3B001"),
  kInvalidCatalogName = pack_sqlstate("3D000"),
  kInvalidSchemaName = pack_sqlstate("3F000"),
  kTransactionRollback = pack_sqlstate("40000"),
  kSerializationFailure = pack_sqlstate("40001"),
  kDeadlockDetected = pack_sqlstate("40P01"),
  kInsufficientPrivilege = pack_sqlstate("42501"),
  kSyntaxError = pack_sqlstate("42601"),
  kInvalidName = pack_sqlstate("42602"),
  kDuplicateColumn = pack_sqlstate("42701"),
  kAmbiguousColumn = pack_sqlstate("42702"),
  kUndefinedColumn = pack_sqlstate("42703"),
  kUndefinedObject = pack_sqlstate("42704"),
  kDuplicateObject = pack_sqlstate("42710"),
  kDuplicateAlias = pack_sqlstate("42712"),
  kAmbiguousFunction = pack_sqlstate("42725"),
  kGroupingError = pack_sqlstate("42803"),
  kDatatypeMismatch = pack_sqlstate("42804"),
  kWrongObjectType = pack_sqlstate("42809"),
  kInvalidForeignKey = pack_sqlstate("42830"),
  kCannotCoerce = pack_sqlstate("42846"),
  kUndefinedFunction = pack_sqlstate("42883"),
  kGeneratedAlways = pack_sqlstate("428C9"),
  kReservedName = pack_sqlstate("42939"),
  kUndefinedTable = pack_sqlstate("42P01"),
  kUndefinedParameter = pack_sqlstate("42P02"),
  kDuplicateCursor = pack_sqlstate("42P03"),
  kDuplicatePreparedStatement = pack_sqlstate("42P05"),
  kDuplicateSchema = pack_sqlstate("42P06"),
  kDuplicateTable = pack_sqlstate("42P07"),
  kAmbiguousParameter = pack_sqlstate("42P08"),
  kAmbiguousAlias = pack_sqlstate("42P09"),
  kInvalidColumnReference = pack_sqlstate("42P10"),
  kInvalidTableDefinition = pack_sqlstate("42P16"),
  kInvalidObjectDefinition = pack_sqlstate("42P17"),
  kIndeterminateDatatype = pack_sqlstate("42P18"),
  kInvalidRecursion = pack_sqlstate("42P19"),
  kWindowingError = pack_sqlstate("42P20"),
  kDiskFull = pack_sqlstate("53100"),
  kOutOfMemory = pack_sqlstate("53200"),
  kTooManyConnections = pack_sqlstate("53300"),
  kConfigurationLimitExceeded = pack_sqlstate("53400"),
  kProgramLimitExceeded = pack_sqlstate("54000"),
  kStatementTooComplex = pack_sqlstate("54001"),
  kTooManyColumns = pack_sqlstate("54011"),
  kTooManyArguments = pack_sqlstate("54023"),
  kObjectNotInPrerequisiteState = pack_sqlstate("55000"),
  kObjectInUse = pack_sqlstate("55006"),
  kCannotChangeSetting = pack_sqlstate("55P02"),
  kLockNotAvailable = pack_sqlstate("55P03"),
  kQueryCanceled = pack_sqlstate("57014"),
  kAdminShutdown = pack_sqlstate("57P01"),
  kUnavailable = pack_sqlstate("57P03"),
  kIdleSessionTimeout = pack_sqlstate("57P05"),
  kIoError = pack_sqlstate("58030"),
  kSnapshotTooOld = pack_sqlstate("72000"),
  kConfigFileError = pack_sqlstate("F0000"),
  kInternalError = pack_sqlstate("XX000"),
  kDataCorrupted = pack_sqlstate("XX001"),
};

// Returns the five-character SQLSTATE of code.
inline std::string get_sqlstate(ErrorCode code) {
  std::string sqlstate;
  for (auto packed = static_cast<std::uint64_t>(code); packed != 0; packed >>= 8U) {
    sqlstate.insert(sqlstate.begin(), static_cast<char>(packed & 0xFFU));
  }
  return sqlstate;
}

}  // namespace quorate
