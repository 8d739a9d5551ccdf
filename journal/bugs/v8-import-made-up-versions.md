# An import made up versions

An independent test of clients and imports loaded a file with the versions 5 and 3 of one id, and found version 6. The client's own write of that version would have been refused.

## The cause

A line that met a higher version was sent again without one, so the cluster counted on.

## The fix

It is sent again with the version that it met, or not at all if a later line of its id has been taken.

The test is `the_last_line_of_an_id_wins_and_has_the_highest_version_of_the_file`.

## The cost

An import may change a document and leave its `_version`, as it already did for an equal one.
