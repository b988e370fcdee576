-- Returns the offset after which the partition $1 continues. $2 is its cursor, which is where a new row starts.
-- Only a seek moves a cursor below start_offset. The partition then replays from there, since the database lacks those bills.
INSERT INTO progress (subscription, processed_offset, start_offset) VALUES ($1, $2, $2)
ON CONFLICT (subscription) DO UPDATE SET
  processed_offset = CASE WHEN $2 < progress.start_offset THEN $2 ELSE progress.processed_offset END,
  replay_end_offset = greatest(
    progress.replay_end_offset, CASE WHEN $2 < progress.start_offset THEN progress.processed_offset END
  ),
  start_offset = least(progress.start_offset, $2)
RETURNING processed_offset
