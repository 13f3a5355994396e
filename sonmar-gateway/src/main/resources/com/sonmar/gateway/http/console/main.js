import {refreshCluster} from './cluster.js';
import {refreshDashboard} from './dashboard.js';
import {refreshTableList} from './editor.js';

const VIEWS = [
  {name: 'query', refreshView: refreshTableList, intervalMillis: Infinity},
  {name: 'dashboard', refreshView: refreshDashboard, intervalMillis: 1000},
  {name: 'cluster', refreshView: refreshCluster, intervalMillis: 3000},
];

let navigation = new AbortController();

/** Shows the view that the URL names and refreshes it, one refresh at a time, until the next navigation. */
async function showView() {
  navigation.abort();
  navigation = new AbortController();
  const {signal} = navigation;
  const view = VIEWS.find(({name}) => location.hash === `#${name}`) ?? VIEWS[0];
  for (const {name} of VIEWS) {
    document.getElementById(`${name}-view`).hidden = name !== view.name;
    document.querySelector(`nav a[href="#${name}"]`).ariaCurrent = name === view.name ? 'page' : null;
  }
  await view.refreshView(signal);
  while (Number.isFinite(view.intervalMillis)) {
    await new Promise(resolve => setTimeout(resolve, view.intervalMillis));
    if (signal.aborted) {
      return;
    }
    if (!document.hidden) {
      await view.refreshView(signal);
    }
  }
}

addEventListener('hashchange', showView);
showView();
