import static org.junit.jupiter.api.Assertions.assertEquals;

import jakarta.persistence.ElementCollection;
import jakarta.persistence.Embeddable;
import jakarta.persistence.Embedded;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;
import org.hibernate.search.engine.backend.types.Aggregable;
import org.hibernate.search.engine.backend.types.Highlightable;
import org.hibernate.search.engine.backend.types.ObjectStructure;
import org.hibernate.search.engine.backend.types.Sortable;
import org.hibernate.search.engine.search.aggregation.AggregationKey;
import org.hibernate.search.engine.search.common.SortMode;
import org.hibernate.search.engine.search.predicate.dsl.PredicateFinalStep;
import org.hibernate.search.engine.search.predicate.dsl.SearchPredicateFactory;
import org.hibernate.search.mapper.orm.Search;
import org.hibernate.search.mapper.orm.session.SearchSession;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.FullTextField;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.GenericField;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.Indexed;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.IndexedEmbedded;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.KeywordField;
import org.hibernate.search.util.common.data.Range;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Hibernate Search over a database in memory. It detects the server's version, and checks the mapping, by itself. */
class HibernateTest {
    @Entity(name = "Listing")
    @Indexed
    public static class Listing {
        @Id public long id;

        @FullTextField(analyzer = "english", highlightable = Highlightable.UNIFIED)
        @KeywordField(name = "title_sort", sortable = Sortable.YES)
        public String title;

        @KeywordField(aggregable = Aggregable.YES)
        public String category;

        @GenericField(sortable = Sortable.YES, aggregable = Aggregable.YES)
        public double price;

        @GenericField(sortable = Sortable.YES)
        public LocalDate listed;

        @GenericField public Instant edited;

        @GenericField public boolean available;

        @Embedded @IndexedEmbedded public Seller seller;

        @ElementCollection
        @IndexedEmbedded(structure = ObjectStructure.NESTED)
        public List<Variant> variants = new ArrayList<>();
    }

    @Embeddable
    public record Seller(@KeywordField String city) {}

    @Embeddable
    public record Variant(
            @KeywordField(aggregable = Aggregable.YES) String colour,
            @GenericField(sortable = Sortable.YES) int stock) {}

    SessionFactory database;

    static SessionFactory start(String schemaManagement) {
        return new Configuration()
                .addAnnotatedClass(Listing.class)
                .setProperty("hibernate.connection.url", "jdbc:h2:mem:shop")
                .setProperty("hibernate.hbm2ddl.auto", "update")
                .setProperty("hibernate.search.backend.uris", System.getenv("EPOCHAL_URLS"))
                .setProperty("hibernate.search.schema_management.strategy", schemaManagement)
                .setProperty("hibernate.search.indexing.plan.synchronization.strategy", "sync")
                .buildSessionFactory();
    }

    static Listing listing(long id, String title, String category, double price, String city, Variant... variants) {
        var listing = new Listing();
        listing.id = id;
        listing.title = title;
        listing.category = category;
        listing.price = price;
        listing.listed = LocalDate.of(2024, 1, (int) id);
        listing.edited = Instant.parse("2024-02-01T10:00:00.123456Z").plusSeconds(id);
        listing.available = id != 2;
        listing.seller = new Seller(city);
        listing.variants.addAll(List.of(variants));
        return listing;
    }

    @BeforeEach
    void fill() {
        database = start("drop-and-create-and-drop");
        database.inTransaction(session -> {
            session.persist(listing(1, "Oak dining table", "tables", 250.50, "Graz", new Variant("brown", 0), new Variant("white", 7)));
            session.persist(listing(2, "Oak chairs", "chairs", 90.00, "Linz", new Variant("brown", 3), new Variant("brown", 9)));
            session.persist(listing(3, "Pine table", "tables", 149.99, "Graz", new Variant("white", 1)));
        });
    }

    @AfterEach
    void stop() {
        database.close();
    }

    <T> T searching(Function<SearchSession, T> work) {
        return database.fromTransaction(session -> work.apply(Search.session(session)));
    }

    List<Long> ids(Function<SearchPredicateFactory, PredicateFinalStep> where) {
        return searching(search -> search.search(Listing.class)
                .select(f -> f.id(Long.class))
                .where(where)
                .sort(f -> f.field("listed"))
                .fetchAllHits());
    }

    @Test
    void startsAgainOnTheIndexThatItMade() {
        for (var strategy : List.of("create-or-validate", "validate", "create-or-update")) {
            start(strategy).close();
        }
        assertEquals(List.of(1L, 2L, 3L), ids(f -> f.matchAll()));
    }

    @Test
    void searchesTextsAndValues() {
        assertEquals(List.of(2L), ids(f -> f.match().field("title").matching("chair")));
        assertEquals(List.of(3L), ids(f -> f.match().field("title").matching("pone").fuzzy(1)));
        assertEquals(List.of(1L), ids(f -> f.phrase().field("title").matching("oak table").slop(1)));
        assertEquals(List.of(3L), ids(f -> f.simpleQueryString().field("title").matching("table + -oak")));
        assertEquals(List.of(1L, 2L), ids(f -> f.wildcard().field("title_sort").matching("Oak*")));
        assertEquals(List.of(2L, 3L), ids(f -> f.range().field("price").atMost(149.99)));
        assertEquals(List.of(3L), ids(f -> f.range().field("listed").greaterThan(LocalDate.of(2024, 1, 2))));
        assertEquals(List.of(1L), ids(f -> f.range().field("edited").lessThan(Instant.parse("2024-02-01T10:00:02Z"))));
        assertEquals(List.of(2L), ids(f -> f.not(f.match().field("available").matching(true))));
        assertEquals(List.of(2L), ids(f -> f.terms().field("seller.city").matchingAny("Linz", "Wels")));
        assertEquals(List.of(1L, 3L), ids(f -> f.and(f.id().matchingAny(List.of(1L, 3L)), f.exists().field("seller"))));
    }

    @Test
    void searchesAndSortsByVariants() {
        assertEquals(List.of(2L), ids(f -> f.nested("variants")
                .add(f.match().field("variants.colour").matching("brown"))
                .add(f.range().field("variants.stock").atLeast(1))));
        assertEquals(List.of(2L, 1L, 3L), searching(search -> search.search(Listing.class)
                .select(f -> f.id(Long.class))
                .where(f -> f.exists().field("variants"))
                .sort(f -> f.field("variants.stock").desc().mode(SortMode.SUM)
                        .filter(p -> p.match().field("variants.colour").matching("brown")))
                .fetchAllHits()));
    }

    @Test
    void loadsProjectsAndHighlights() {
        assertEquals(List.of("Pine table", "Oak chairs"), searching(search -> search.search(Listing.class)
                .where(f -> f.matchAll())
                .sort(f -> f.field("price").desc())
                .fetchHits(1, 2).stream().map(listing -> listing.title).toList()));
        assertEquals(List.of(List.of(90.0, List.of("Oak <em>chairs</em>"))), searching(search -> search.search(Listing.class)
                .select(f -> f.composite(f.field("price", Double.class), f.highlight("title")))
                .where(f -> f.match().field("title").matching("chair"))
                .fetchAllHits()));
    }

    @Test
    void countsFacets() {
        AggregationKey<Map<String, Long>> categories = AggregationKey.of("categories");
        AggregationKey<Map<String, Long>> colours = AggregationKey.of("colours");
        AggregationKey<Map<Range<Double>, Long>> prices = AggregationKey.of("prices");
        var cheap = Range.canonical(null, 150.0);
        var dear = Range.canonical(150.0, null);
        var result = searching(search -> search.search(Listing.class)
                .where(f -> f.matchAll())
                .aggregation(categories, f -> f.terms().field("category", String.class))
                .aggregation(colours, f -> f.terms().field("variants.colour", String.class))
                .aggregation(prices, f -> f.range().field("price", Double.class).range(cheap).range(dear))
                .fetch(0));
        assertEquals(Map.of("tables", 2L, "chairs", 1L), result.aggregation(categories));
        assertEquals(Map.of("brown", 2L, "white", 2L), result.aggregation(colours));
        assertEquals(Map.of(cheap, 2L, dear, 1L), result.aggregation(prices));
    }

    @Test
    void scrolls() {
        assertEquals(List.of(2, 1), searching(search -> {
            var sizes = new ArrayList<Integer>();
            try (var scroll = search.search(Listing.class).where(f -> f.matchAll()).scroll(2)) {
                for (var page = scroll.next(); page.hasHits(); page = scroll.next()) {
                    sizes.add(page.hits().size());
                }
            }
            return sizes;
        }));
    }

    @Test
    void followsUpdatesAndDeletions() {
        database.inTransaction(session -> {
            session.find(Listing.class, 3L).title = "Oak bench";
            session.remove(session.find(Listing.class, 1L));
        });
        assertEquals(List.of(2L, 3L), ids(f -> f.match().field("title").matching("oak")));
    }

    @Test
    void reindexesWhatChangedBehindItsBack() throws InterruptedException {
        database.inTransaction(session -> session.createNativeMutationQuery("update Listing set category = 'sale' where id = 2").executeUpdate());
        // Our peer lacks _delete_by_query, with which the index is emptied by default.
        var canPurge = System.getenv("CONTROL_URL") == null;
        Search.mapping(database).scope(Listing.class).massIndexer().purgeAllOnStart(canPurge).startAndWait();
        assertEquals(List.of(2L), ids(f -> f.match().field("category").matching("sale")));
        assertEquals(List.of(1L, 2L, 3L), ids(f -> f.matchAll()));
    }
}
