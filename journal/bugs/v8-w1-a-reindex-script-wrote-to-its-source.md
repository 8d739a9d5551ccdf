# W1: The script of a reindex wrote to its own source

An independent test of writes followed an earlier tester's lead, and set `ctx._index` to an alias of the source. Old versions replaced all twenty edits that were acknowledged meanwhile.

## The cause

Only `dest.index` was compared with the sources.

## The fix

A write whose index a script has named carries the ids of the sources to its gateway, which refuses it if it is aimed at one. The coordinator checks that target, so a switch of the alias cannot slip in between, as it could after a look by the job itself.

The test is `the_script_of_a_copy_cannot_send_a_document_back_to_a_source`. A script can no longer move documents from one of its sources to another.
