# A cut link blocked a rebuild

- **Found by:** a review of the journal, and reproduced by an independent test of recoveries (both models).
- **Symptom:** A node with an empty disk never became ready while its link to the controller's leader was cut.
- **Cause:** `RoutedNetwork` accepted relayed messages only from members, and that leader is who tells the node its members.
- **Fix:** A node that knows no member keeps a route to each node that addresses it. It relays nothing, accepts no client's request over
  those routes, and drops the routes of other nodes once it learns the members.
- **Test:** `PartialPartitionTest.rebuildsEmptyDiskWhileItsLinkToTheControllerLeaderIsCut`
