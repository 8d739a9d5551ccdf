import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.opensearch.client.json.JsonData;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.FieldValue;
import org.opensearch.client.opensearch._types.OpenSearchException;
import org.opensearch.client.opensearch._types.Refresh;
import org.opensearch.client.opensearch._types.Result;
import org.opensearch.client.opensearch._types.SortOrder;
import org.opensearch.client.opensearch.core.BulkRequest;
import org.opensearch.client.opensearch.core.SearchRequest;
import org.opensearch.client.opensearch.core.search.Hit;
import org.opensearch.client.opensearch.core.search.Pit;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/** OpenSearch's Java client, used as its own guide uses it. */
class ClientTest {
    public record Listing(String title, String wood, int price) {}

    static final String URLS = System.getenv("EPOCHAL_URLS");
    static final List<String> WOODS = List.of("oak", "pine", "teak");
    static final List<Listing> LISTINGS =
            IntStream.range(0, 900).mapToObj(n -> new Listing(WOODS.get(n % 3) + " table", WOODS.get(n % 3), n)).toList();

    static final OpenSearchClient client = new OpenSearchClient(ApacheHttpClient5TransportBuilder
            .builder(Arrays.stream(URLS.split(",")).map(url -> HttpHost.create(URI.create(url))).toArray(HttpHost[]::new))
            .setMapper(new JacksonJsonpMapper())
            .setCompressionEnabled(true)
            .build());

    @AfterAll
    static void close() throws IOException {
        client._transport().close();
    }

    static void load(String index) throws IOException {
        var bulk = new BulkRequest.Builder().index(index);
        LISTINGS.forEach(listing -> bulk.operations(o -> o.index(i -> i.id("" + listing.price()).document(listing))));
        assertFalse(client.bulk(bulk.build()).errors());
    }

    @Test
    void documents() throws IOException {
        var index = "java-documents";
        assertEquals("opensearch", client.info().version().distribution());
        client.cluster().health();
        client.indices().create(c -> c.index(index).mappings(m -> m.properties("title", p -> p.text(t -> t))));
        client.indices().putMapping(m -> m.index(index).properties("wood", p -> p.keyword(k -> k)));
        client.index(i -> i.index(index).id("a/b").document(LISTINGS.get(0)).refresh(Refresh.True));
        assertTrue(client.indices().get(g -> g.index(index)).get(index).mappings().properties().get("price").isLong());

        var updated = client.update(u -> u.index(index).id("a/b").doc(Map.of("price", 7)), Listing.class);
        assertEquals(Result.Updated, updated.result());
        assertEquals(new Listing("oak table", "oak", 7), client.get(g -> g.index(index).id("a/b"), Listing.class).source());
        client.delete(d -> d.index(index).id("a/b"));
        assertFalse(client.get(g -> g.index(index).id("a/b"), Listing.class).found());
        var missing = assertThrows(OpenSearchException.class, () -> client.count(c -> c.index("java-nothing")));
        assertEquals("index_not_found_exception", missing.error().type());
    }

    @Test
    void bulk() throws IOException {
        load("java-bulk");
        var edits = client.bulk(b -> b.index("java-bulk")
                .operations(o -> o.update(u -> u.id("1").document(Map.of("price", "cheap"))))
                .operations(o -> o.delete(d -> d.id("2"))));
        assertEquals(List.of(400, 200), edits.items().stream().map(item -> item.status()).toList());
        assertEquals(LISTINGS.size() - 1, client.count(c -> c.index("java-bulk")).count());
    }

    @Test
    void searchAndAggregate() throws IOException {
        load("java-search");
        client.indices().updateAliases(u -> u.actions(a -> a.add(add -> add.index("java-search").alias("java-shop"))));
        var answer = client.search(s -> s.index("java-shop")
                .query(q -> q.bool(b -> b
                        .must(m -> m.match(t -> t.field("title").query(FieldValue.of("oak teak"))))
                        .filter(f -> f.range(r -> r.field("price").lt(JsonData.of(7))))))
                .sort(o -> o.field(f -> f.field("price").order(SortOrder.Desc)))
                .aggregations("woods", a -> a.terms(t -> t.field("wood.keyword")))
                .size(3), Listing.class);
        assertEquals(5, answer.hits().total().value());
        assertEquals(List.of("6", "5", "3"), answer.hits().hits().stream().map(Hit::id).toList());
        var buckets = answer.aggregations().get("woods").sterms().buckets().array();
        assertEquals(List.of("oak 3", "teak 2"), buckets.stream().map(it -> it.key() + " " + it.docCount()).toList());
    }

    @Test
    void pageWithAPointInTime() throws IOException {
        load("java-pages");
        var pit = client.createPit(c -> c.index("java-pages").keepAlive(t -> t.time("1m"))).pitId();
        assertEquals(pit, client.getAllPits().pits().get(0).pitId());
        var first = SearchRequest.of(s -> s.pit(Pit.of(p -> p.id(pit))).sort(o -> o.field(f -> f.field("price"))).size(250));
        var search = first;
        var seen = new ArrayList<Listing>();
        for (List<Hit<Listing>> hits; !(hits = client.search(search, Listing.class).hits().hits()).isEmpty(); ) {
            hits.forEach(hit -> seen.add(hit.source()));
            search = first.toBuilder().searchAfter(hits.get(hits.size() - 1).sort()).build();
            client.delete(d -> d.index("java-pages").id("" + (LISTINGS.size() - seen.size())));
        }
        assertEquals(LISTINGS, seen);
        assertTrue(client.deletePit(d -> d.pitId(pit)).pits().get(0).successful());
    }

    @Test
    void example() throws Exception {
        Session.main(new String[] {URLS});
    }
}
