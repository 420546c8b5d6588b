# A sparse index could abort every validator

Status: current.

The independent, model-run exchange test suspected this from reading. The node table of the B+ trees has one node for every three
entries. An underfull node was merged only if a sibling had room, so a chosen order of cancels left 63 nodes for 157 entries. At about
four fifths of `max_orders` the table then overflowed, and an assertion stopped every validator at the same block.

A node that falls below four entries and cannot merge now takes entries from its sibling. So n entries need at most n / 3 nodes besides
the roots. The indexes are derived, so no result changes, in any rules version.

`ForestCapacityTest` builds such trees, and aborts without the fix. An erasure sometimes writes two more nodes.
