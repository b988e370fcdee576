# A lost oldest segment made a node delete intact ones

- **Found by:** a review of the code (a model).
- **Symptom:** At its start, the node deleted every segment up to the next checkpoint, although their events were retained.
- **Cause:** A checkpoint before the oldest segment counted as proof of an interrupted deletion.
- **Fix:** A deletion first writes the marker file `events/deleting-before-OFFSET`, and a start continues only a marked one.
- **Cost:** Two more syncs of the directory for each deletion.
- **Test:** `SegmentLogTest.keepsTheSegmentsAfterALostOldestOne`
