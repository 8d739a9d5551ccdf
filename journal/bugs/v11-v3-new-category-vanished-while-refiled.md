# V3: a new category vanished while it was refiled

An independent test of vectors found that most of a new category was lost while it was moved. It had piled up in a cell with a far centre. A retired cell was read only if its centre was among the nearest, and all of its successors were nearer.

The cure and its cost are those of [V2](v11-v2-listings-stayed-in-cells-that-no-search-read.md), since the successors are newer than that cell. The test is `they_do_while_one_category_after_another_is_loaded`.
