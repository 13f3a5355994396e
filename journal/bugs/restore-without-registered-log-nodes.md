# `restore` discarded three intact log disks without `--allow-data-loss`

A tester, which is a model, found it. `restore` ran while no log node was registered. It succeeded from the bucket, and a second restore refused the disks.

**Cause.** The check for possible loss was skipped for an empty list of disks. The restore then deleted the only backup with the disks' log ID.

**Fix.** A restore without disks needs the option. [Every restore keeps the earlier backups](restore-drill-deletes-live-archive.md), and with disks it selects the backup of the log that they last served.

**Cost.** A script that restores from the bucket alone must pass the option.

**Test.** `RestoreRehearsalTest`.
