# Released clients at merges of moves

A tester ran the `test/artist` of 33e25ab and 697aad8 with their `git-causal` against the current server. Six cases failed at merges of moves, and in
one a file was absent. To separate the client from the fixture, they ran again with each of the three clients, in their current form where one exists.

| Case | Result |
|---|---|
| Revived target of a deleted redirector; a new file beside a delete; advice for a merge that lacks a destination | The old fixtures are no longer moves. With the current ones, all three clients pass. |
| Delete of a retracted edit | The server refuses the stock push that prepares it, whatever the client. |
| `merge --theirs` of a moved file | An old client does not lock the destination, so its submit is refused. After the advised `git causal lock`, the trees are equal. |
| Several retracted moves | The server refuses the merge that 33e25ab builds, and the trunk is unchanged. The current client's `rescue` and `submit` land the right version. |

The absent file does not depend on the client. A branch creates a file and deletes it, and the delete is retracted. Neither tip has the
file, so a merge does not add it. Its version is the unlanded head, and `git causal lock --sync` takes it.

No old client lost a file in these cases, so nothing was changed.
