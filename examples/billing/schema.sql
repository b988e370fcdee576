-- Concurrent CREATE TABLE IF NOT EXISTS statements fail, so instances take turns. This file is one transaction.
SELECT pg_advisory_xact_lock(hashtext('billing schema'));

CREATE TABLE IF NOT EXISTS progress (
  subscription text PRIMARY KEY,
  processed_offset bigint NOT NULL
);

CREATE TABLE IF NOT EXISTS bills (
  leg_id text PRIMARY KEY,
  number text NOT NULL,
  ended_at timestamptz NOT NULL,
  cause integer NOT NULL,
  talk_ms bigint NOT NULL,
  estimated boolean NOT NULL
);

CREATE TABLE IF NOT EXISTS totals (
  number text PRIMARY KEY,
  leg_count bigint NOT NULL,
  talk_ms bigint NOT NULL
);
