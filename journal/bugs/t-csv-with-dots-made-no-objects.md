# T: A column of CSV with a dot made no object

**How it showed.** Found by a tester of clients and of switching, with `testing/reproducers/import/csv_dots_make_no_objects.py`. The column `seller.name` became one key. After an update of the seller's name, the listing was
found for both the old seller and the new. Columns inside a `geo_point` or a `nested` made every row a bad document.

**The cause.** A row was written with the names as they were, so an update had no object to merge with.

**The fix.** The columns of each object are gathered, and written inside it. An object whose cells are all empty is left out. `--id-field` follows dots into objects, or it would no longer have found such a column.

**The test.** `columns_with_dots_make_objects` failed without the fix. The script holds.

**What it cost.** A row that fills both `a` and `a.b` is a bad document, even where the mapping would ignore both.

## Attacked

Forty files with random dotted columns gave exactly the expected objects, and only the rows that fill both a field and its parent were refused. Columns inside a geo_point, a nested and a flat_object worked too.
