# Repair at the disk's speed

Status: in use.

## Problem

A page copy had one source and one request in flight: 58 MB/s, with 4.6 bytes written per byte. A backfill had no rate limit.
