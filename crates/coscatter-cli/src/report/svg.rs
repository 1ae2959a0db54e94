//! A plot with two axes. It draws in the units of its data; colours are in `style.css`.

use std::collections::BTreeMap;
use std::ops::Range;

const LEFT: f64 = 68.0;
const RIGHT: f64 = 26.0;
const TOP: f64 = 10.0;
const BOTTOM: f64 = 40.0;

pub struct Plot {
    width: f64,
    height: f64,
    x: Range<f64>,
    /// From the bottom to the top.
    y: Range<f64>,
    axes: String,
    /// By class: all its boxes as one path, which keeps thousands of them light.
    boxes: BTreeMap<String, String>,
    /// By class too, in the units of the data.
    cells: BTreeMap<String, String>,
    above: String,
}

impl Plot {
    pub fn new([width, height]: [f64; 2], x: Range<f64>, y: Range<f64>) -> Plot {
        let wide = |it: Range<f64>| if it.start == it.end { it.start..it.start + 1.0 } else { it };
        let (axes, above) = (String::new(), String::new());
        Plot {
            width,
            height,
            x: wide(x),
            y: wide(y),
            axes,
            boxes: BTreeMap::new(),
            cells: BTreeMap::new(),
            above,
        }
    }

    fn across(&self, x: f64) -> f64 {
        LEFT + share(&self.x, x) * (self.width - LEFT - RIGHT)
    }

    fn down(&self, y: f64) -> f64 {
        TOP + (1.0 - share(&self.y, y)) * (self.height - TOP - BOTTOM)
    }

    fn outline(&self, x: Range<f64>, y: Range<f64>, decimals: usize) -> String {
        let (left, right, from, to) =
            (self.across(x.start), self.across(x.end), self.down(y.start), self.down(y.end));
        format!("M{left:.0$} {from:.0$}H{right:.0$}V{to:.0$}H{left:.0$}z", decimals)
    }

    /// Labels the vertical axis, with a faint line at each label.
    pub fn label_y(&mut self, labels: impl IntoIterator<Item = (f64, String)>) {
        for (y, label) in labels {
            let (y, right) = (self.down(y), self.width - RIGHT);
            self.axes += &format!("<path class='grid' d='M{LEFT} {y:.1}H{right}'/>");
            self.axes += &text(LEFT - 8.0, y + 4.0, "end", &label);
        }
    }

    pub fn label_x(&mut self, name: &str, labels: impl IntoIterator<Item = (f64, String)>) {
        for (x, label) in labels {
            self.axes += &text(self.across(x), self.height - BOTTOM + 17.0, "middle", &label);
        }
        self.axes += &text((LEFT + self.width - RIGHT) / 2.0, self.height - 4.0, "middle", name);
    }

    /// Classes are painted in the order of their names. What lies outside the plot is cut off.
    pub fn fill(&mut self, class: &str, x: Range<f64>, y: Range<f64>) {
        let outline = self.outline(x, y, 1);
        *self.boxes.entry(class.to_owned()).or_default() += &outline;
    }

    /// Fills `count` whole cells of a row, in a third of the text that a box takes.
    pub fn cells(&mut self, class: &str, [column, row]: [f64; 2], count: usize) {
        *self.cells.entry(class.to_owned()).or_default() += &format!("M{column} {row}h{count}");
    }

    /// A level for each column from 0 on, joined where they are neighbours.
    pub fn levels(&mut self, class: &str, levels: impl IntoIterator<Item = Option<f64>>) {
        let (mut path, mut is_joined) = (String::new(), false);
        for (column, level) in (0..).map(f64::from).zip(levels) {
            if let Some(level) = level {
                let (left, right, y) = (self.across(column), self.across(column + 1.0), self.down(level));
                path += &format!("{}{left:.1} {y:.1}H{right:.1}", if is_joined { 'L' } else { 'M' });
            }
            is_joined = level.is_some();
        }
        self.above += &format!("<path class='{class}' d='{path}'/>");
    }

    /// Shows `words` while the pointer is over a box.
    pub fn hint(&mut self, x: Range<f64>, y: Range<f64>, words: &str) {
        self.above += &format!(
            "<path class='hint' d='{}'><title>{}</title></path>",
            self.outline(x, y, 0),
            escape(words)
        );
    }

    pub fn hint_column(&mut self, column: f64, words: &str) {
        self.hint(column..column + 1.0, self.y.clone(), words);
    }

    pub fn finish(self, name: &str) -> String {
        let Plot { width, height, axes, above, .. } = &self;
        let boxes: String =
            self.boxes.iter().map(|(class, path)| format!("<path class='{class}' d='{path}'/>")).collect();
        let (left, top) = (self.across(0.0), self.down(0.5));
        let (wide, high) = (self.across(1.0) - left, self.down(1.0) - self.down(0.0));
        let cell = |(class, path)| {
            format!(
                "<path class='{class} cells' transform='matrix({wide:.3} 0 0 {high:.3} {left} {top:.1})' d='{path}'/>"
            )
        };
        let cells: String = self.cells.iter().map(cell).collect();
        format!(
            "<div class='chart'><svg viewBox='0 0 {width} {height}' role='img' aria-label='{name}'>\
             {axes}{cells}{boxes}{above}</svg></div>"
        )
    }
}

fn share(range: &Range<f64>, value: f64) -> f64 {
    ((value - range.start) / (range.end - range.start)).clamp(0.0, 1.0)
}

fn text(x: f64, y: f64, anchor: &str, words: &str) -> String {
    format!("<text x='{x:.1}' y='{y:.1}' text-anchor='{anchor}'>{}</text>", escape(words))
}

/// At most about `most` round numbers within `range`, each with its label.
pub fn ticks(range: Range<f64>, most: f64, label: fn(f64) -> String) -> Vec<(f64, String)> {
    let least_gap = (range.end - range.start) / most;
    let power = 10f64.powf(least_gap.log10().floor());
    let gap = [1.0, 2.0, 5.0, 10.0].map(|factor| factor * power).into_iter().find(|&gap| gap >= least_gap);
    let Some(gap) = gap.filter(|gap| gap.is_normal()) else { return Vec::new() };
    let multiples = (range.start / gap).ceil() as i64..=(range.end / gap).floor() as i64;
    multiples.map(|n| n as f64 * gap).map(|at| (at, label(at))).collect()
}

pub fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('\'', "&#39;")
}
