# E44: A salvage gave a source another version than it was acknowledged with

**The problem.** A tester saw it once, and it is [E39](e39-versions-in-a-salvage-and-empty-numbers-in-a-restore.md) again. A salvage replays a partition's log, and numbers each version by counting.
If the record of a document's second write is lost, its third source came out as version 2. A client that had been told of version 2 knew another source by that number.
Writes that the salvage sets aside were not counted either.

**The wrong guess.** E39 said that nothing which is left tells what the lost record changed. The groups' logs do: each version has a row under the term of its id.

| Option | Outcome |
| --- | --- |
| Leave it, and say so in the manual | That was E39. The operator cannot tell which documents are affected. |
| Raise every later version by a safe margin | It is wrong for each document that the record did not touch, and refuses lost writes that are sent again with external versions. |
| Log each version's number | A record is logged before it is applied, so this needs a second write for every epoch, and does nothing for existing logs. |
| Count the lost versions in the groups' logs, and list what is still unsure | Chosen. It changes no format, and outside a salvage costs a write one test of an empty map. |

The groups cannot tell whether a lost write had an external version, was a reissue, or deleted a document that was not there. So every document that a lost write may have touched
is listed in the backup's `estimated-versions.ndjson`, even where its number is right.

**Measured** by `every_salvaged_document_has_the_version_of_its_source_unless_it_is_listed`: 2,400 random writes of five kinds to 300 ids, in 60 bulks of which three are lost.

| | Not listed | Right | Wrong and not listed |
| --- | --: | --: | --: |
| With the groups' logs | 58% | 97% | 0 |
| Without them | 6% | 44% | 0 |
