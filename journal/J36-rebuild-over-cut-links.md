# Cut links can block a rebuild (open)

- **Found by:** a review of the journal (a model).
- **Symptom:** A node with an empty disk has no relay until it has the controller's state. See [the earlier work](cut-links.md).
- **Open:** No further fix was tried, and no test shows it.
