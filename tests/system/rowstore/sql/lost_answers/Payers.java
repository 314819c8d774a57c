import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.sql.*;
import java.util.*;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Uses examples/Commits.java. Pays by every recipe until its input ends, and then prints
 * how many payments each recipe was asked to make.
 */
public class Payers {
    interface Recipe { void pay(String name, long number) throws Exception; }

    static final String PAY = "INSERT INTO paid VALUES (?, ?, synod_txn_id())";
    static final String KEY = "INSERT INTO payment_keys VALUES (?, ?)";
    static final Map<String, AtomicLong> counters = new TreeMap<>();
    static final List<Thread> threads = new ArrayList<>();
    static volatile boolean stop;

    static void start(String name, long pause, Recipe recipe) {
        var numbers = counters.computeIfAbsent(name, any -> new AtomicLong());
        var thread = new Thread(() -> {
            try {
                for (; !stop; Thread.sleep(pause)) recipe.pay(name, numbers.getAndIncrement());
            } catch (Exception failure) {
                failure.printStackTrace();
                System.exit(1);
            }
        });
        threads.add(thread);
        thread.start();
    }

    static Commits.Work insert(String sql, String name, long number) {
        return connection -> Commits.ask(connection, sql, name, number);
    }

    /** Has the server answer a lookup with a word that the recipe does not know. */
    static void anUnknownAnswerIsNeitherYesNorNo(Commits.Connect connect) throws Exception {
        var real = connect.open();
        InvocationHandler rewording = (proxy, method, arguments) -> method.getName().equals("prepareStatement")
            ? real.prepareStatement("SELECT 'unheard of', ?")
            : method.invoke(real, arguments);
        var connection = (Connection) Proxy.newProxyInstance(
            Payers.class.getClassLoader(), new Class<?>[] {Connection.class}, rewording);
        try {
            Commits.hasCommitted(() -> connection, "1-1");
        } catch (IllegalStateException unknown) {
            return;
        }
        throw new AssertionError("the recipe went on after an answer that it does not know");
    }

    public static void main(String[] args) throws Exception {
        var url = "jdbc:mariadb://127.0.0.1:" + args[0] + "/" + args[3] + "?allowMultiQueries=true&socketTimeout=30000";
        Commits.Connect connect = () -> DriverManager.getConnection(url, args[1], args[2]);
        anUnknownAnswerIsNeitherYesNorNo(connect);
        for (int i = 0; i < 2; i++) {
            // These two pause, because each payment has a connection of its own, and ports are few.
            start("java_asking", 20, (name, number) -> Commits.commitOnce(connect, insert(PAY, name, number)));
            start("java_by_key", 20, (name, number) ->
                Commits.commitByKey(connect, insert(KEY, name, number), insert(PAY, name, number)));
        }
        for (int i = 0; i < 8; i++) {
            var payer = new Commits.OneRoundTrip(connect);
            start("java_one_round_trip", 0, (name, number) -> payer.commitOnce(PAY, name, number));
        }
        System.in.readAllBytes();
        stop = true;
        for (var thread : threads) thread.join();
        counters.forEach((name, count) -> System.out.println(name + " " + count));
    }
}
