-- Stores the bills $3, and advances the offset of the partition $1 to $2. If $4 is true, it skips legs that have a bill.
-- If the stored offset is below $5, it changes nothing and returns no row.
-- It is one statement, so it holds no lock while it waits for a client that may be dead or frozen.
WITH previous AS (
  SELECT processed_offset FROM progress WHERE subscription = $1 AND processed_offset >= $5 FOR UPDATE
), advanced AS (
  UPDATE progress SET processed_offset = $2 WHERE subscription = $1 AND $2 > (TABLE previous)
), billed AS (
  INSERT INTO bills
  SELECT leg_id, number, ended_at, cause, talk_ms, estimated
  FROM json_to_recordset($3) AS batch (
    event_offset bigint, leg_id text, number text, ended_at timestamptz, cause integer, talk_ms bigint, estimated boolean
  )
  WHERE event_offset > (TABLE previous) AND NOT ($4 AND EXISTS (SELECT FROM bills WHERE bills.leg_id = batch.leg_id))
  RETURNING leg_id, number, talk_ms
), summed AS (
  -- Every partition locks the totals in one order, so there is no deadlock.
  INSERT INTO totals SELECT number, count(*), sum(talk_ms) FROM billed GROUP BY number ORDER BY number
  ON CONFLICT (number) DO UPDATE
  SET leg_count = totals.leg_count + excluded.leg_count, talk_ms = totals.talk_ms + excluded.talk_ms
)
SELECT leg_id, talk_ms FROM previous LEFT JOIN billed ON true
