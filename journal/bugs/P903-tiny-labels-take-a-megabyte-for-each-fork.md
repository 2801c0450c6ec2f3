# P903. Forks with thousands of tiny labels took a megabyte each

**State:** fixed

**Found by:** a separate test of tenants.

## How it showed

With 4,000 tiny labels, 990 forks took 1 GB of their host's memory.

## Cause

Labels and environments were trees of strings, which take over 100 bytes for each entry. Each fork had several copies, and the audit log parsed the whole answer into one more.

## Fix

They are packed into one allocation, which copies share. Their encoding is unchanged. The audit log parses only names.

## Test

`forks_with_thousands_of_tiny_labels_take_little_memory`

## Cost

The same call now peaks at 154 MiB. A filter goes through a machine's labels in turn.
