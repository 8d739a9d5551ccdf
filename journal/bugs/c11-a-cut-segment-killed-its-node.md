# C11: a segment that was cut short killed its node

## How it showed

The process ended with SIGBUS, and logged nothing (`testing/reproducers/storage/truncated_segment_kills_node.py`).

## The cause

Segments are mapped, and nothing handled the signal for a page that cannot be read.

## The fix

A handler maps a page of zeros there, if the address is in a data file (`platform/real/bus_errors.rs`). Zeros fail their line's checksum, so it is damage like any other.

## The test

`a_mapped_file_that_is_cut_short_reads_as_zeros`, which ended its process before.

## What it cost

Some unsafe code, and a lock when a file is mapped or unmapped.

## Attacked

The reproducer held, and the handler was read. Its lock is held only while a list of addresses is changed, which touches no mapped file, so no thread can fault while it holds it.
