-- Concurrent CREATE TABLE IF NOT EXISTS statements fail, so instances take turns. This file is one transaction.
SELECT pg_advisory_xact_lock(hashtext('billing schema'));

CREATE TABLE IF NOT EXISTS progress (
  subscription text PRIMARY KEY,
  processed_offset bigint NOT NULL
);

-- The partition has no bill of an event through start_offset. A replay skips the billed legs through replay_end_offset.
ALTER TABLE progress
  ADD COLUMN IF NOT EXISTS start_offset bigint NOT NULL DEFAULT 0,
  ADD COLUMN IF NOT EXISTS replay_end_offset bigint NOT NULL DEFAULT 0;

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
