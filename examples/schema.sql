CREATE TABLE accounts (
    id integer PRIMARY KEY,
    billed_cents bigint NOT NULL DEFAULT 0
);

-- The primary key is the idempotency key: a shipment is charged at most once.
CREATE TABLE charges (
    shipment_id text PRIMARY KEY,
    account_id integer NOT NULL REFERENCES accounts,
    cents integer NOT NULL
);

INSERT INTO accounts (id) VALUES (1);
