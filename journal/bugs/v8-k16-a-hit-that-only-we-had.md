# K16: A hit that only we had

`graphs.py`, with its usual seed, has one `match_phrase_prefix` that finds a document here and none in OpenSearch. It is no bug of ours.

The search is `70-4-25 70-25-4 70-3`, and the text is `70-4-25 70-25-4 70-3-25`, under `word_delimiter_graph` with `preserve_original`. So the text begins with the very search. Both servers make the same tokens of both.

OpenSearch does not even find a document whose whole text is the search, with or without the prefix. `_validate` shows why. It makes a `spanNear` of a `spanOr` for each number, and the whole number and its parts begin at the same position.
An ordered `spanNear` takes the first span of its middle clause that fits, which is the whole number and one position long, and never goes back for the longer one. The third number is then two positions too far.
