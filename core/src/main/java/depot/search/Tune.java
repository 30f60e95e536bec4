package depot.search;

public final class Tune { public static double d(String n, double v) { return Double.parseDouble(System.getProperty(n, ""+v)); } public static long now() { return System.nanoTime()/1000000; } public static final double d0 = d("d0",0.3); public static final boolean LOG = d("log",0)>0; }
