# S3297. Forks repeat the random bytes of a running program's own generator, such as OpenSSL's

**State:** open

**Harm:** high

**Found by:** a separate review of `a353ee4d`.

## Cause

The guest's kernel is reseeded at every wake. A generator in a program's memory is copied with it, and nothing tells that program of the fork.

## What was tried

No fix has been tried yet.

## Known issue

Forks of a running machine draw the same bytes from OpenSSL, and the same ids from `crypto.randomUUID()`. So does a machine after a restore or a crash. Start such
programs after the fork, or use the kernel's generator, as `os.urandom` does.
`testing/blackbox/known-bugs/run S3297` shows it.
