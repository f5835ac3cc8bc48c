# Changing the archive, and telling that it is mounted

## The problem

The archive's address was in each machine's file. A marker said "archived", but not where. So a changed address stranded every
old segment, and a wiped member could not have known of an earlier one. And the only check for a mount was that the folder
existed, which a bare mount point does.

## Where the address lives

| | verdict |
|---|---|
| The executor tells its own log process, which keeps it in a file | Not built: a wiped member forgets the former addresses, and a machine whose executor is down keeps an old one |
| Each marker names its archive | Not built: nothing says when the old one may go |
| An entry without a position, folded by the ledger (**kept**) | Snapshots carry it, so every member has the same list |

The gate still owns the setting. Executors copy it into the log with the position at which they read it, so one that lags
cannot bring back an old address. Reads try each archive, newest first. The leader copies the old segments over, and logs that it has.

## Telling a mount from its mount point

Comparing device numbers would refuse a plain folder on one machine, which is a fair archive for a trial. Two rules need no such guess:

1. The cluster's folder is made once, and the log records that. Later it must be there.
2. Each member leaves a small file, and writes segments only once it sees a majority's. That catches a leader that made the
   folder on its own disk. In a bucket the same file proves that writing and reading are allowed, before 32 MiB is uploaded over and over under Object Lock.

Five members on one machine that never had the mount still pass. I found no way to tell that from a plain folder.

## Names that clash

A restored or copied cluster can seal other bytes under a name that the archive has. 0.4.0 then stopped archiving for good. Such a
segment now gets its hash in its name, as does every segment after a restore or in a copy. Hashing every name would be simpler, but it would make 0.4.0's objects the special case, and
a person could no longer match a file to its object. Only two copies of one generation, such as snapshots of whole machines, can still
overwrite each other, by uploading one name at the same moment.

## Not tried for real

The 403 for a missing object without `s3:ListBucket`, and the checksum that Object Lock demands, are tested against a
small server that does what S3 documents. Uploads with that checksum also pass against SeaweedFS. Nothing ran against AWS.
