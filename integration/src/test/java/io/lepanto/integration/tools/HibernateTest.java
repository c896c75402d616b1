package io.lepanto.integration.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
import io.lepanto.integration.client.Endpoint;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.EnumType;
import jakarta.persistence.Enumerated;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.LockModeType;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.Version;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalTime;
import java.util.HashSet;
import java.util.Set;
import org.hibernate.SessionFactory;
import org.hibernate.jpa.HibernatePersistenceConfiguration;
import org.hibernate.tool.schema.Action;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs Hibernate with identity and sequence ids, and its schema tools. */
@ExtendWith(SharedServers.class)
final class HibernateTest {
  /** More than the 50 ids that Hibernate takes from its sequence at once. */
  private static final int SUBSCRIPTIONS_PER_NODE = 60;

  @Entity(name = "Subscriber")
  static class Subscriber {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    @Column(nullable = false, unique = true)
    String email;

    LocalTime reminder = LocalTime.NOON;
  }

  @Entity(name = "Subscription")
  static class Subscription {
    @Id @GeneratedValue Long id;
    @Version int version;
    @ManyToOne Subscriber subscriber;

    @Enumerated(EnumType.STRING)
    DayOfWeek drawDay = DayOfWeek.FRIDAY;

    BigDecimal price = BigDecimal.TWO;
    Instant createdAt = Instant.EPOCH;
    int[] numbers = {4, 8, 15};
  }

  private final LocalCluster cluster;

  HibernateTest(LocalCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void generatesIdsAndValidatesSchema() throws Exception {
    createFactory(0, Action.CREATE).close();
    Set<Long> ids = new HashSet<>();
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      try (SessionFactory factory = createFactory(nodeId, Action.VALIDATE)) {
        ids.addAll(persistSubscriptions(factory, "player" + nodeId));
      }
    }
    assertThat(ids).hasSize(2 * SUBSCRIPTIONS_PER_NODE);

    Endpoint endpoint = Endpoint.createForNode(cluster, 0);
    endpoint.executeSql("ALTER TABLE subscription DROP COLUMN createdAt");
    assertThatThrownBy(() -> createFactory(1, Action.VALIDATE))
        .hasStackTraceContaining("missing column [createdAt]");

    try (SessionFactory factory = createFactory(2, Action.UPDATE)) {
      factory.getSchemaManager().validate();
      factory.inTransaction(
          session -> {
            Subscription subscription =
                session.find(
                    Subscription.class, ids.iterator().next(), LockModeType.PESSIMISTIC_WRITE);
            assertThat(subscription.numbers).containsExactly(4, 8, 15);
            assertThat(subscription.subscriber.reminder).isEqualTo(LocalTime.NOON);
            subscription.price = BigDecimal.TEN;
            String query = "select sum(price) from Subscription where subscriber.email like 'p%'";
            assertThat(session.createQuery(query, BigDecimal.class).getSingleResult())
                .isEqualByComparingTo("248");
          });
      factory.getSchemaManager().drop(false);
    }
    assertThat(endpoint.queryValue("SELECT count(*) FROM pg_class WHERE relname LIKE 'subscri%'"))
        .isEqualTo("0");
  }

  private static Set<Long> persistSubscriptions(SessionFactory factory, String email) {
    return factory.fromTransaction(
        session -> {
          Subscriber subscriber = new Subscriber();
          subscriber.email = email;
          session.persist(subscriber);
          Set<Long> ids = new HashSet<>();
          for (int index = 0; index < SUBSCRIPTIONS_PER_NODE; index++) {
            Subscription subscription = new Subscription();
            subscription.subscriber = subscriber;
            session.persist(subscription);
            ids.add(subscription.id);
          }
          return ids;
        });
  }

  private SessionFactory createFactory(int nodeId, Action schemaAction) throws IOException {
    Endpoint node = Endpoint.createForNode(cluster, nodeId);
    return new HibernatePersistenceConfiguration("subscriptions")
        .managedClasses(Subscriber.class, Subscription.class)
        .jdbcUrl(node.formatUrl())
        .jdbcCredentials(node.user(), node.password())
        .schemaToolingAction(schemaAction)
        .createEntityManagerFactory();
  }
}
