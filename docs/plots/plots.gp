# Draws each NAME.svg from NAME.csv. Run it in this directory: gnuplot plots.gp

# The opaque background keeps the plots legible on dark pages.
set terminal svg size 800,340 font 'sans-serif,14' background 'white' noenhanced
set datafile separator comma
set border 3 linecolor '#555555'
set tics nomirror out scale 0.5
set grid ytics linetype 1 linecolor '#e5e5e5'
set key above left Left reverse samplen 2
set linetype 1 linecolor '#0072b2' linewidth 2 pointtype 7 pointsize 0.8
set linetype 2 linecolor '#d55e00' linewidth 2 pointtype 5 pointsize 0.7
set linetype 3 linecolor '#333333' linewidth 1.5 dashtype 2
set style fill solid noborder
set yrange [0:*]

# One row and two points for each run. The lines join the means.
set output 'scaling.svg'
set logscale x 2
set xrange [12:340]
set xtics (16, 32, 64, 128, 256)
set xlabel 'One-core machines, with 78 million tickets each'
set ylabel 'Seconds'
plot 'scaling.csv' using 'nodes':'cold_seconds' linetype 1 title 'Result time, cold', \
     '' using 'nodes':'cold_seconds' smooth unique linetype 1 notitle, \
     40 linetype 3 title 'Target on 256: 40 s'
unset logscale x

# One row for each run.
set output 'failures.svg'
set multiplot layout 1,2
set key vertical maxrows 2
set xrange [-0.5:7.5]
set xtics 1
set xlabel 'The node that fails'
getNode(fault, offset) = strcol('fault') eq fault ? column('node') + offset : NaN
set ylabel 'Slowest purchase, ms'
set yrange [0:220]
plot 'failures.csv' using (getNode('pause', -0.12)):'max_ms' linetype 1 title 'Paused', \
     '' using (getNode('kill', 0.12)):'max_ms' linetype 2 title 'Killed', \
     200 linetype 3 title 'Limit'
set ylabel 'Result time, s'
set yrange [0:*]
healthySeconds = 2.32
plot 'failures.csv' using (getNode('pause', -0.12)):'result_seconds' linetype 1 notitle, \
     '' using (getNode('kill', 0.12)):'result_seconds' linetype 2 notitle, \
     1.5 * healthySeconds linetype 3 title 'Limit: 1.5 times the healthy mean', \
     healthySeconds linecolor '#999999' linewidth 1.5 title 'Healthy mean'
unset multiplot
set key horizontal maxrows auto

set output 'skew.svg'
set style data histograms
set style histogram clustered gap 1
set xrange [-0.6:6.6]
set xtics font ',13'
unset xlabel
set ylabel 'Time, relative to a uniform key'
plot 'skew.csv' using 'with_skew_handling':xtic(1) linetype 1 title 'With skew handling', \
     '' using 'without_skew_handling' linetype 2 title 'Without', \
     1 with lines linetype 3 title 'Uniform key'
