# Offsets and ids can repeat (partly fixed)

- **Found by:** a review of the journal (a model).
- **Symptom:** Two restores of one backup, less than a microsecond apart for each retained event, used the same offsets.
- **Cause:** The restored events got offsets from the clock upward, so they were ahead of the clock from which the next restore starts.
- **Fix:** A restored feed's first leader waits until the clock has passed them.
- **Cost:** The first start after `restore` takes 1 s more for each million events, up to a minute. The first version had no bound, and a review (a model) showed that `up` would then time out on 100 million events. Beyond 60 million, two close starts can therefore still share offsets.
- **Test:** `BackupTest.givesNoRestoredEventAnOffsetThatIsAheadOfTheClock`
- **Open:** `recover` from copies does not wait, since calls would stay down for minutes. Renumbering N events takes N ticks of the clock, so a fix needs that wait, or holes in the feed.
  The expected failure is `OffsetMapTest.startsASecondRecoveryOfOneCopyAboveTheOffsetsOfTheFirst`.
- **Limit, stated in the guarantees:** A clock that is set back, or a concurrent cluster, can still repeat values: nothing but the clock is shared. Two restores with the same backup and the same clock reading have equal inputs, so neither can know that it is the later one and must start higher. A random base would make that unlikely, but [old cursors would get 400 or 410 by chance](../decisions/unique-offsets-and-ids.md).
- **Its expected failure:** `BackupTest.startsAboveEarlierOffsetsAfterTheClockIsSetBack`
