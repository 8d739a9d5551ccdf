# A12: a start deleted the segments of a lost manifest

## How it showed

It was found by reading, as the cause of A12 in another place. A node whose manifest was absent removed every segment at its start, and only then saw that its log could not make up for them.

## The cause

A store without a manifest was always taken for one whose first flush had been interrupted.

## The fix

It is, only if the log reaches back to the beginning. Otherwise the replica is damaged, and its files stay until a copy takes their place.

## The test

`segments_outlast_a_start_without_their_manifest` in `sim`.

## What it cost

A replica that crashes in its first flush before anything is in its log is now copied from a peer, and counts that as damage.
