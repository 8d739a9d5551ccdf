import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.http.HttpHost;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.opensearch.client.RestClient;
import org.opensearch.client.RestHighLevelClient;
import org.opensearch.data.client.orhlc.NativeSearchQueryBuilder;
import org.opensearch.data.client.orhlc.OpenSearchAggregations;
import org.opensearch.data.client.orhlc.OpenSearchRestTemplate;
import org.opensearch.index.query.QueryBuilders;
import org.opensearch.search.aggregations.AggregationBuilders;
import org.opensearch.search.aggregations.bucket.terms.Terms;
import org.springframework.dao.OptimisticLockingFailureException;
import org.springframework.data.annotation.Id;
import org.springframework.data.domain.PageRequest;
import org.springframework.data.domain.Sort;
import org.springframework.data.elasticsearch.annotations.Document;
import org.springframework.data.elasticsearch.annotations.Field;
import org.springframework.data.elasticsearch.annotations.FieldType;
import org.springframework.data.elasticsearch.core.query.SeqNoPrimaryTerm;
import org.springframework.data.elasticsearch.core.query.UpdateQuery;
import org.springframework.data.elasticsearch.repository.ElasticsearchRepository;
import org.springframework.data.elasticsearch.repository.support.ElasticsearchRepositoryFactory;

/** Spring Data OpenSearch: a repository and the template under it, with all of their defaults. */
public class SpringTest {
    private static final int LISTINGS = 1200;

    @Document(indexName = "spring-listings")
    public static class Listing {
        @Id public String id;
        @Field(type = FieldType.Text) public String title;
        @Field(type = FieldType.Keyword) public String wood;
        @Field(type = FieldType.Integer) public int price;
        @Field(type = FieldType.Date) public Instant listed;
        public SeqNoPrimaryTerm version;
    }

    public interface Listings extends ElasticsearchRepository<Listing, String> {
        List<Listing> findByWoodAndPriceLessThanOrderByPriceDesc(String wood, int price);

        Stream<Listing> findByPriceGreaterThanEqual(int price);

        long countByTitle(String word);
    }

    private RestHighLevelClient client;
    private OpenSearchRestTemplate template;
    private Listings listings;

    private static Listing listing(int number) {
        var listing = new Listing();
        listing.id = Integer.toString(number);
        listing.wood = List.of("oak", "pine", "teak").get(number % 3);
        listing.title = listing.wood + " table";
        listing.price = number;
        listing.listed = Instant.ofEpochSecond(number);
        return listing;
    }

    @BeforeEach
    void load() {
        var hosts = Stream.of(System.getenv("EPOCHAL_URLS").split(",")).map(HttpHost::create);
        client = new RestHighLevelClient(RestClient.builder(hosts.toArray(HttpHost[]::new)));
        template = new OpenSearchRestTemplate(client);
        listings = new ElasticsearchRepositoryFactory(template).getRepository(Listings.class);
        listings.saveAll(IntStream.range(0, LISTINGS).mapToObj(SpringTest::listing).toList());
    }

    @AfterEach
    void deleteTheIndex() throws Exception {
        template.indexOps(Listing.class).delete();
        client.close();
    }

    @Test
    void documents() {
        var first = listings.findById("7").orElseThrow();
        assertEquals(Instant.ofEpochSecond(7), first.listed);
        var change = org.springframework.data.elasticsearch.core.document.Document.from(Map.of("price", 70));
        template.update(UpdateQuery.builder("7").withDocument(change).build(), template.getIndexCoordinatesFor(Listing.class));
        assertThrows(OptimisticLockingFailureException.class, () -> listings.save(first));
        assertEquals(70, listings.save(listings.findById("7").orElseThrow()).price);
        listings.deleteById("7");
        assertFalse(listings.existsById("7"));
        assertTrue(template.indexOps(Listing.class).getSettings().containsKey("index.refresh_interval"));
    }

    @Test
    void pagesAndFacets() {
        var page = listings.findAll(PageRequest.of(1, 2, Sort.by("price").descending()));
        assertEquals(List.of(1197, 1196), page.map(listing -> listing.price).toList());
        assertEquals(LISTINGS, page.getTotalElements());
        var search = new NativeSearchQueryBuilder()
                .withQuery(QueryBuilders.matchQuery("title", "oak teak"))
                .withAggregations(AggregationBuilders.terms("woods").field("wood"));
        var found = (OpenSearchAggregations) template.search(search.build(), Listing.class).getAggregations();
        Terms woods = found.aggregations().get("woods");
        assertEquals(LISTINGS / 3, woods.getBucketByKey("teak").getDocCount());
    }

    @Test
    void streamsAndDeletes() {
        try (var dear = listings.findByPriceGreaterThanEqual(100)) {
            assertEquals(LISTINGS - 100, dear.map(listing -> listing.id).distinct().count());
        }
        listings.deleteAll();
        assertEquals(0, listings.count());
    }

    @Test
    void derivedQueries() {
        var cheap = listings.findByWoodAndPriceLessThanOrderByPriceDesc("oak", 7);
        assertEquals(List.of(6, 3, 0), cheap.stream().map(listing -> listing.price).toList());
        assertEquals(LISTINGS / 3, listings.countByTitle("pine"));
    }
}
