# A bill ended before its answer

- **Found by:** simulation seeds 137 and 103700.
- **Cause:** A leg never ends before its phone's answer. An answer that an `answer` command had overtaken did not count for that rule,
  so an overdue `max_duration_ms` ended the bill before its `answered_at`.
- **Fix:** `EndTime.clampToSetUp` counts it. The checker had the same omission for a first bill, but not for a correction.
- **Test:** `LateSignalTest.endsLegNoEarlierThanOvertakenAnswer`
