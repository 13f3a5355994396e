# Bounds on what ZooKeeper stores

## Kafka progress

Each batch stored two table definitions. With 400 columns and 12 tasks, about 40 seconds of records made a transaction log of 243 MB.
With the definitions in a register of their own, the same load left 4.9 MB of logs. Each is one run, and includes other small sources.

| Option | Outcome |
| --- | --- |
| Name a catalog version | It expires while a source is down, unless the source pins it and with it every file. |
| A child node, written in one transaction with the progress | Built, then replaced: backups and the log copy whole registers, and would each need a second mechanism. |
| **An immutable register that the progress names** | A failure during a change of the table can leave one unused register. |

## Transaction logs

ZooKeeper rolls a log after 2 to 4 GiB or 50,000 to 100,000 transactions, and its own purge runs at most hourly. Logs now roll at
8 to 16 MiB, and each snapshot purges. The cost is more snapshots, which matters once the tree is much larger than a log.
`PeerDisk` maps a log instead of copying it, so existing logs of any size open.

## Leases

The transaction that ends a session lists its ephemeral nodes, and a server writes one that it cannot read back (ZOOKEEPER-4306).

| Option | Outcome |
| --- | --- |
| `zookeeper.closeSessionTxn.enabled=false` | The list exists so that replaying a log over a fuzzy snapshot removes every node. |
| Limit the leases of a session | Tables beyond the limit would not be tiered. |
| Raise the limit on reading | It only moves the failure. It is also done, for sessions that existing disks hold. |
| **Persistent leases, valid while their session's one ephemeral node exists** | A commit checks two nodes, and readers remove ended leases. |

## Catalog versions

Each archive commit stores its table's whole entry, so the tree grows with columns times retained versions, [up to a limit](bugs/catalog-versions-fill-metadata-heap.md).
