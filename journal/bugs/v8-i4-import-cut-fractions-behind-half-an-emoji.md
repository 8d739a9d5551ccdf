# I4: `import` cut off fractions behind half an emoji

An independent test of clients found that a price of 2.5 was mapped as a `long` if it followed a title that ended in a lone surrogate.

The cluster takes such a string, and `serde_json` does not. The first reading dropped the error, and with it the rest of the document.
Now each key and value is cut out first and read by itself, so one that fails hides no other. Refusing the file would have turned away what JavaScript writes every day.

The test is `half_an_emoji_hides_no_later_value`. The first reading scans a value once more for each level that it is nested in, which was not measured.
