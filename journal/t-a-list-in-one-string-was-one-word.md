# T: An analyzer's list in one string was one word

**How it showed.** Found by a tester of clients and connectors, with `tools/reproducers/list_in_one_string_is_one_word.py`. `"stopwords": "the,and"` stopped neither word, in silence. OpenSearch stops both.

**The cause.** A string where a list is wanted was taken for one item. OpenSearch cuts it at its commas.

**The fix.** A new definition has such strings made into arrays before it is read and kept, and so have the stages that `_analyze` spells out. An index that exists keeps its analyzers,
as its postings are removed by deriving them again. A restore cuts nothing, so every backup comes back as its index was.

**The test.** `a_list_in_one_string_is_cut_at_its_commas` failed without the fix. The script holds.

**What it cost.** `GET _settings` shows an array where OpenSearch shows the string. An index that `de33e19` made keeps its one item until it is made again.
