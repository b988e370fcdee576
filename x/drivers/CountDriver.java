package io.callswitch.delivery;
import ablation.A; import java.util.*; import io.callswitch.protocol.*; import io.callswitch.protocol.proto.*; import io.callswitch.feed.proto.Filter;
public class CountDriver { static long used(){ System.gc(); return Runtime.getRuntime().totalMemory()-Runtime.getRuntime().freeMemory(); }
 public static void main(String[] a){ int spread=Integer.parseInt(a[0]); String text="x".repeat(150);
  for (int seed=1;seed<=3;seed++) { var r=new Random(seed); var events=new ArrayList<Event>();
   for (int i=0;i<50000;i++) { int c=r.nextInt(40000); String id=CallIds.formatCallId(c%192,c+1); events.add(Event.newBuilder().setCallId(id).setSequence(2).setEpoch(1).setOwner("switch-1").setType(EventType.LEG_HELD).setInteractionId("i-"+id).setLegId(id+"-1").addAgentIds("a"+c%7000).setQueue("queue-"+c%75).setRequestId(new UUID(i,i).toString()).setUserData(text).build()); }
   for (int v=1;v<a.length;v++) { A.off=a[v].intern(); var g=new TestGateway(seed,DeliverySettings.createDefault()); var q=new Random(seed);
    Runnable step=()->{ g.submitToCore(()->{ int p=g.feed.events.size()%50000; g.feed.appendEvents(events.subList(p,p+25)); }); g.simulation.runFor(1000); };
    while (g.feed.events.size()<spread+12600) step.run(); long before=used(); A.renders=0; double cpu=A.cpuMillis("main");
    for (int i=0;i<270;i++) { var f=Filter.newBuilder(); if (i<150) f.addQueues("queue-"+i%75); else for (int k=0;k<58;k++) f.addAgentIds("a"+((i-150)*58+k));
     var request=new StreamRequest(new StreamRequest.Ephemeral(io.callswitch.delivery.filter.Filters.normalizeFilter(f.build())),OptionalLong.of(g.feed.events.size()-12500-q.nextInt(spread))); var loop=g.gateway.getLoops().getFirst();
     var sink=(StreamSink)java.lang.reflect.Proxy.newProxyInstance(StreamSink.class.getClassLoader(),new Class<?>[]{StreamSink.class},(o,m,x)->m.getName().startsWith("is")?true:null);
     loop.getScheduler().execute(()->loop.openStream(request,sink)); }
    int ms=0; while (g.getMetric("live_streams")<270 && ms++<2000) step.run(); cpu=A.cpuMillis("main")-cpu;
    System.out.printf("%d %s seed %d ms %d renders %d reads %.0f writes %.0f cachedMB %.1f heapMB %.1f cpu %.0f%n",spread,A.off,seed,ms,A.renders,g.getMetric("page_reads"),g.getMetric("writes"),g.getMetric("cached_bytes")/1e6,(used()-before)/1e6,cpu); java.lang.ref.Reference.reachabilityFence(g); } } } }
