-- Stores the bills and corrections $3, and advances the offset of the partition $1 to $2. If $4 is true, or in a replay, it skips legs that have a bill.
-- If the stored offset is below $5, it changes nothing and returns no row. If it returns is_stale, it has changed nothing and must run again.
-- It is one statement, so it holds no lock while it waits for a client that may be dead or frozen.
WITH locked AS (
  SELECT processed_offset, replay_end_offset FROM progress WHERE subscription = $1 AND processed_offset >= $5 FOR UPDATE
), previous AS (
  -- If the offset has moved since this statement's snapshot, that snapshot may lack the bill that a correction replaces.
  SELECT processed_offset FROM locked INTERSECT SELECT processed_offset FROM progress WHERE subscription = $1
), advanced AS (
  UPDATE progress SET processed_offset = $2 WHERE subscription = $1 AND $2 > (TABLE previous)
), batch AS (
  SELECT DISTINCT ON (leg_id) *
  FROM json_to_recordset($3) AS event (
    event_offset bigint, is_correction boolean,
    leg_id text, number text, ended_at timestamptz, cause integer, talk_ms bigint, estimated boolean
  )
  WHERE event_offset > (TABLE previous)
  ORDER BY leg_id, event_offset DESC
), billed AS (
  INSERT INTO bills
  SELECT leg_id, number, ended_at, cause, talk_ms, estimated FROM batch
  WHERE NOT (
    ($4 OR is_correction OR event_offset <= (SELECT replay_end_offset FROM locked))
    AND EXISTS (SELECT FROM bills WHERE bills.leg_id = batch.leg_id)
  )
  RETURNING leg_id, number, talk_ms, 1 AS added_leg_count, talk_ms AS added_ms
), corrected AS (
  UPDATE bills SET ended_at = batch.ended_at, cause = batch.cause, talk_ms = batch.talk_ms, estimated = false
  FROM batch JOIN bills AS estimate USING (leg_id)
  WHERE bills.leg_id = batch.leg_id AND is_correction AND estimate.estimated
  RETURNING bills.leg_id, bills.number, bills.talk_ms, 0, bills.talk_ms - estimate.talk_ms
), changed AS (
  TABLE billed UNION ALL TABLE corrected
), summed AS (
  -- Every partition locks the totals in one order, so there is no deadlock.
  INSERT INTO totals SELECT number, sum(added_leg_count), sum(added_ms) FROM changed GROUP BY number ORDER BY number
  ON CONFLICT (number) DO UPDATE
  SET leg_count = totals.leg_count + excluded.leg_count, talk_ms = totals.talk_ms + excluded.talk_ms
)
SELECT NOT EXISTS (TABLE previous) AS is_stale, leg_id, talk_ms, added_leg_count = 0 AS is_correction
FROM locked LEFT JOIN changed ON true
