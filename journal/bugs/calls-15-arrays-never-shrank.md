# A live call kept the memory of its largest state

- **Found by** independent tests of call control and of limits (models), as calls-15 and limits-3.
- **Symptom:** 7,600 calls that had each stopped a long playback exhausted a heap of 512 MiB, with the budget nearly empty.
- **Cause:** a patch never shrank the call's array, and the budget counted its content.
- **Fix:** `ResizableBytes.applyPatch` shrinks an array whose spare capacity exceeds a quarter of its content plus 320 bytes. Charging the
  capacity was rejected, because it would refuse calls for memory that nothing needs.
- **First attempt:** with only the shards fixed, the gateway was gone after 8,285 calls. The feed's `EncodedCall` had the same mistake.
- **Cost:** one copy after a large deletion.
- **Test:** `HeapTest.freesMemoryOfStoppedPlaybacks` and `EncodedCallTest`.
